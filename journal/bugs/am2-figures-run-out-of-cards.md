# AM2: with six cards, a swing's figures run out of its card

**Found by** a model that watched `up --scenario converter` in a browser 1,500 pixels wide.

**How it shows.** A swing with sizes in voltage and Mvar reads "15 Mv" or "0.22 mH". Its alarm's text is whole.

**Fix.** The figures of a card with an alarm could not wrap, and now can.

**Test.** `test_am2_*` in `tests/gateway/console/test_cards.py`.
