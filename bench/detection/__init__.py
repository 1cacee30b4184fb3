"""Trials of question 1: how soon a swing is named, and how often nothing is."""
