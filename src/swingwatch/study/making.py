"""`analyze FOLDER --out STUDY`: looks into the files, works out the parts, and judges the whole."""

import math
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from uuid import uuid4

from swingwatch.arrays import WINDOW_S
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.offline.options import FileName, Options, alarm_settings
from swingwatch.phasor.names import some_of
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.contents import Contents, at_most, names_in
from swingwatch.study.findings import Findings, survey
from swingwatch.study.listing import File, escaped, find_files, look_into
from swingwatch.study.parts import Leftovers, Part, plan_parts, work_out
from swingwatch.study.pool import (
    Pool,
    advance,
    check_worker,
    cores,
    dask_pool,
    keep_for,
    kept_for,
    local_pool,
)
from swingwatch.study.recipe import Recipe
from swingwatch.study.saved import SavedStudy, judged, limits_of
from swingwatch.study.spans import without
from swingwatch.study.store import FINDINGS, Done, Store, is_study

Say = Callable[[Iterable[str]], None]


def make_study(
    folder: FileName,
    out: FileName,
    *,
    dask: str | None = None,
    progress: bool = False,
    **options: Any,
) -> SavedStudy:
    """Analyzes every recording under a folder, or resumes doing so, and keeps the study in `out`.

    The keywords are the command's options. It uses every core, unless `jobs` says otherwise.
    """
    chosen = Options(**{"jobs": cores(), **options})
    return make(Path(folder), Path(out), chosen, dask, _print if progress else None)


def _print(lines: Iterable[str]) -> None:
    print(*lines, sep="\n", file=sys.stderr)


def make(
    folder: Path, out: Path, options: Options, dask: str | None, say: Say | None = None
) -> SavedStudy:
    """With `say`, it tells what it has understood, and shows its progress."""
    if not folder.is_dir() or is_study(folder):
        raise UserError(f"--out needs a folder of recordings, and {folder} is not one")
    recipe, settings = Recipe.of(options), limits_of(alarm_settings(options.settings))
    folder, is_told = folder.absolute(), say is not None
    stamps = find_files(folder)
    with Store.writing(out) as store:
        before, known_names = None, {}
        with suppress(UserError):  # they are worked out again in any case
            before = store.about(FINDINGS, Findings)
        with suppress(UserError):
            known_names = names_in(store) if store.parts() else {}
        _check_resumable(store, recipe, stamps)
        with dask_pool(dask, is_told) if dask else local_pool(options.jobs, is_told) as pool:
            seen = {name for name in stamps if dask and (folder / name).exists()}
            files = _look_into_all(store, pool, folder, recipe, stamps, seen)
            catalogue = Catalogue(files, recipe, known_names)
            if not any(end_s - start_s >= WINDOW_S for start_s, end_s in catalogue.spans):
                raise UserError(_why_empty(folder, files, recipe))
            parts = plan_parts(catalogue, recipe)
            contents = Contents.of(escaped(str(folder)), catalogue, files)
            if say:
                say(contents.lines())
            _work_out_all(store, pool, folder, recipe, parts, seen)
        told = set(contents.notes)
        contents.add_troubles(store.parts())
        if say and (notes := [note for note in contents.notes if note not in told]):
            say(at_most(notes, "more warnings"))
        store.put_about("contents", contents)
        found = survey(store.periods(-math.inf, math.inf), contents.spans, catalogue.absences())
        store.put_about(FINDINGS, judged(store, contents, found, settings, options.jobs, is_told))
    is_judged_anew = before is not None and before.settings != settings
    return SavedStudy(out, before=before if is_judged_anew else None)


def _check_resumable(store: Store, recipe: Recipe, stamps: dict[str, str]) -> None:
    """Hours of work must not be lost to a slip, or to an archive whose old files have expired."""
    if (used := store.about("recipe", Recipe)) == recipe or (used and store.parts()):
        if differences := recipe.differences(used):
            raise UserError(
                f"{store.folder} was made with another {' and '.join(differences)}:"
                " give the same, or name a new folder for --out"
            )
        gone = [name for name, file in store.files().items() if file.spans and name not in stamps]
        if gone and store.parts():
            raise UserError(
                f"{store.folder} was made from files that are gone ({len(gone)}: {some_of(gone)}):"
                " put them back, or name a new folder for --out"
            )
    else:
        store.put_files([], gone=store.files())
        store.put_about("recipe", recipe)


def _look_into_all(
    store: Store, pool: Pool, folder: Path, recipe: Recipe, stamps: dict[str, str], seen: set[str]
) -> list[File]:
    """A file that could not be read is always tried again, since its cause may have passed.
    `seen` are the files that another machine's worker must see too."""
    known = store.files()
    kept = {name for name, file in known.items() if file.spans and file.stamp == stamps.get(name)}
    store.put_files([], gone=known.keys() - stamps.keys())
    due = [name for name in stamps if name not in kept]
    look = partial(_look_into, folder, recipe)
    tasks = ((partial(look, name, stamps[name], seen & {name}), 1) for name in due)
    for files in pool.results("Reading the files", tasks, len(due)):
        _check_nothing_is_lost(store, known, files)
        store.put_files(files)
    return list(store.files().values())


def _check_nothing_is_lost(store: Store, known: dict[str, File], files: list[File]) -> None:
    """As when a pair's .dat file has expired, or the target of a link."""
    for file in (each for each in files if each.name in known):
        if (lost := without(known[file.name].spans, file.spans)) and store.parts():
            why = file.problem or f"it no longer has {moment(lost[0][0])} to {moment(lost[0][1])}"
            raise UserError(
                f"{store.folder} was made from {file.name}, but {why}:"
                " put it back, or name a new folder for --out"
            )


def _work_out_all(
    store: Store, pool: Pool, folder: Path, recipe: Recipe, parts: list[Part], seen: set[str]
) -> None:
    wanted, stored = {part.fingerprint(): part for part in parts}, store.parts()
    kept = {d.fingerprint for d in stored if d.fingerprint in wanted and store.is_sound(d)}
    outdated = [done for done in stored if done.fingerprint not in kept]
    due = [part for fingerprint, part in wanted.items() if fingerprint not in kept]
    if due or outdated:
        store.drop_parts(outdated)
    run = uuid4().hex
    work = partial(_work_out, folder, recipe)
    tasks = [(partial(work, p, run, seen & {f.name for f in p.files}), p.seconds()) for p in due]
    title = f"Analyzing {len(due)} of {len(parts)} parts"
    for results in pool.results_in_runs(title, tasks):
        for done, periods, terminals in results:
            store.put_part(done, periods, terminals)


def _look_into(folder: Path, recipe: Recipe, name: str, stamp: str, seen: set[str]) -> File:
    check_worker(folder, recipe, seen)
    return look_into(folder, recipe, name, stamp)


def _work_out(
    folder: Path, recipe: Recipe, part: Part, run: str, seen: set[str]
) -> tuple[Done, dict[int, bytes], dict[int, bytes]]:
    check_worker(folder, recipe, seen)
    left = kept_for(run) or Leftovers()
    found = work_out(folder, recipe, part, advance, left)
    keep_for(run, left)
    return found


def _why_empty(folder: Path, files: list[File], recipe: Recipe) -> str:
    if not files:
        return f"{folder} holds no recordings"
    if not any(file.spans for file in files):
        return f"no file in {folder} can be read, such as {files[0].name}: {files[0].problem}"
    between = " between --from and --to" * (recipe.from_ is not None or recipe.to is not None)
    return f"the files in {folder} have no {WINDOW_S} s of samples in a row{between}"
