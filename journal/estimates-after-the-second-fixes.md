# The estimator after the second fixes

This follows [the first table](estimates-after-the-fixes.md), and has the cost of the fixes of ES1, ES3 to ES5, ES7, ES20 to ES25, CO14, IN21 and PC13.
