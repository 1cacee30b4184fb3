# Nine faults in the console, and their three causes

Trying the console as an operator would found nine faults. Patching each would have left its kin.

| Cause | Faults | Now |
|---|---|---|
| Each refresh replaced nodes | Lost focus and input; a click that landed on another alarm | One function makes a container equal to freshly built nodes, changing only what differs. Inputs are never written while they have the focus. |
| Each view fetched and kept its own data | A superseded version shown as standing; errors that stayed; answers that overtook each other | A view asks for a path while it draws. The holder has one answer or one error, of that path only, and asks again when a record comes. |
| State lived in variables | No Back, reload or sharing | All of it is in the URL. |

A framework would have done the first. The page's policy forbids markup and there is no build step, and
the function is 35 lines.

## Acknowledging what was not seen

There are two races, and one guard does not cover both. If the alarm escalates after the click, only the
gateway can know, so the request carries the count of escalations that was on the screen. If it escalates
just before the click, the request is current and the operator still has not read it. So a button ignores
clicks for a second after the alarm in its place has changed. Disabling it would have dropped the
keyboard's focus, so it is only marked.

The double click acknowledged two alarms because an acknowledged alarm sorted lower, and the next slid
under the pointer. The console's order now ignores acknowledgement.

## Waveforms

They come from the stores, about a second behind, and not from the areas. That needs no new link, gives
live and past by one path, and lets no browser load an area. The page asks only for the seconds that are
new, just after a record, when the gateway is idle.

Screenshots at 12, 400 and 1,000 areas changed four things that no test had shown. Faint `sustained`
notices took over the headline, so the gateway now marks which notices are a danger. One sensor's spike
flattened a 15 mHz swing, so ranges ignored the outermost samples, until
[that cut a real peak](console-colour.md). A row of notices that wrapped moved the
charts at every window, so it is one line. And the real event had no shape at all, as no mode was
certified, so such a swing takes its shape from raw samples.
