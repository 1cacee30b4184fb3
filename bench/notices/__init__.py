"""The promises about swings and alarms, P6 and P7, against areas that lie."""
