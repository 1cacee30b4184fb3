# CN16: small faults of the console and the terminal

**Found by** the model that tried the console as an operator would. CN21 is its second list of the same kind.

| How it showed | Cause and fix |
|---|---|
| `#events/123` showed a regular expression as its error. | The page passed on the API's message. It now says that there is no such event. |
| The Overview never said that a band is shelved. | Every view now lists what is shelved, below the headline. |
| Shelving a large swing gave no sign that it will still alarm. | The button now says so. |
| The terminal printed an escalation as "updated". | It had one word for every change, and now says "escalated" or "eased". |
| A mode on a band's edge had two names in Baselines and the export. | They named it by different frequencies. Since GW21, both go by the estimate's own. A mode that crosses an edge still has both names, and `docs/console.md` says where to put the edges. |
| History gave a forcing 2.8 mHz where its notice had 60. | One is the upper quartile of the areas and the other the largest. They are now labelled "Typical amplitude" and "up to". |
| The named line changed 8 times in 73 s. | It was that of the newest window, and two lines of the source can take turns. It is now the commonest of the last 20 s. |
| A lack of processor time hid the name of a bad sensor. | The table had room for one reason, and now gives both. |
| An export that ended in the future was named for a span that it did not hold. | The console ends the span at the present. |
| A click on Export was lost after a bad time. | The fault's message moved the button between the press and the release. It now moves nothing. |
| Text overlapped at 1366 by 650, and Events was too wide at 768. | The words beside the shape could not make their box taller, and no cell of Events could wrap. Both can now. |

"Since" starts again when an excluded area is let in for one window. That is left as it is: it dates the present state, the area did contribute in that window, and the table of exclusions on the same page gives the whole spell.

**Test.** `test_cn16_*` in `tests/gateway/console/test_screens.py`, and `tests/cli/test_terminal.py`. The two changes of wording, to the button and to History, have no test.

**Cost.** A true change of the source's line is named up to 10 s later. The area is named as soon as before.
