// The health of the monitor's own machines.
import { byId, el, empty, patch, stacked, table } from "../dom.js";
import { Remote } from "../remote.js";
import { clockTime, dateTime } from "../words.js";

const CHANGES = {
  lost: "stopped answering",
  back: "came back",
  restarted: "restarted",
  leading: "took the lead",
  started: "started",
  stalled: "was paused or stalled",
};
const NODES_NAMED = 6;
const STORE_FILE_S = 600; // a store gives only the start of its oldest file
const [cluster, changes] = [new Remote(), new Remote()];

const panel = (title, content, names = "") =>
  el("section", { key: title, class: `panel ${names}` }, el("div", { class: "title" }, el("h3", {}, title)), content);
const bytes = (count) => (count < 2 ** 30 ? `${(count / 2 ** 20).toFixed(0)} MiB` : `${(count / 2 ** 30).toFixed(1)} GiB`);
const lost = (name, words, blanks) => ({ key: name, class: "blind", cells: [name, words, ...new Array(blanks).fill("")] });

function coordinatorTable({ coordinators }) {
  const rows = coordinators.map(({ name, heard, leading, machine, epoch, areas_connected: areas }) =>
    heard ? { key: name, cells: [name, leading ? "leading" : "standing by", machine, epoch, areas] } : lost(name, "not heard", 3),
  );
  return table(["Node", "State", "Machine", "Epoch", "Areas linked"], rows);
}

function ledgerTable({ ledger }) {
  const rows = ledger.members.map(({ name, state }) => ({ class: state === "not answering" || !ledger.reachable ? "blind" : null, cells: [name, state] }));
  return table(["Member", "State"], rows);
}

function storeTable({ archive }) {
  const answering = (archive?.stores ?? []).map((store) => ({
    key: store.name,
    cells: [
      store.name,
      store.current ? "answering" : "catching up",
      bytes(store.stored_bytes),
      bytes(store.held_bytes ?? 0),
      bytes(store.room_bytes),
      `${(store.ingest_bytes_per_s / 1000).toFixed(0)} kB/s`,
      store.oldest_s == null ? "—" : `between ${dateTime(store.oldest_s).slice(0, -3)} and ${clockTime(store.oldest_s + STORE_FILE_S).slice(0, -3)}`,
    ],
  }));
  const rows = [...answering, ...(archive?.unreachable ?? []).map((name) => lost(name, "not answering", 5))];
  return table(["Node", "State", "Stored", "For events", "Room", "Taking in", "Oldest sample"], rows.sort((a, b) => a.key.localeCompare(b.key)));
}

function gatewayTable({ gateway, gateways, ledger }) {
  const delay = gateway.last_delay_s == null ? "—" : `${gateway.last_delay_s.toFixed(2)} s`;
  const own = { cells: [gateway.name, "serving this page", ledger.sequence, delay, gateway.overdue_windows, gateway.subscribers] };
  const others = gateways.map(({ name, heard }) => (heard ? { cells: [name, "heard", "", "", "", ""] } : lost(name, "not heard", 4)));
  return table(["Node", "State", "Newest record", "Its delay", "Overdue windows", "Subscribers"], [own, ...others]);
}

function changeTable({ changes: listed }, roster) {
  const nameOf = (node) => (node.startsWith("area-") ? roster.name(Number(node.slice("area-".length))) : node);
  const rows = listed.map(({ at, change, nodes }) => ({
    key: `${at} ${change}`,
    class: ["lost", "stalled"].includes(change) ? "notable" : null,
    cells: [dateTime(at), nodes.slice(0, NODES_NAMED).map(nameOf).join(", ") + (nodes.length > NODES_NAMED ? ` and ${nodes.length - NODES_NAMED} more` : ""), CHANGES[change] ?? change],
  }));
  return table(["Time (UTC)", "Nodes", "What"], rows);
}

export function showClusterView({ overview, roster, version }) {
  const problems = stacked(overview.problems.map((problem) => el("span", { class: "blind" }, problem)));
  cluster.at("v1/cluster", version);
  patch(
    byId("view-cluster"),
    panel("Problems", problems.length ? problems : empty("None."), "wide"),
    panel("Coordinators", cluster.shown(coordinatorTable)),
    panel("Ledger", cluster.shown(ledgerTable)),
    panel("Raw-sample stores", cluster.shown(storeTable), "wide"),
    panel("Gateways", cluster.shown(gatewayTable), "wide"),
    panel(`History, as ${overview.gateway} saw it`, changes.at("v1/cluster/changes", version).shown((read) => changeTable(read, roster)), "wide"),
  );
}
