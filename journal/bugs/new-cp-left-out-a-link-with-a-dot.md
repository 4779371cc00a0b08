# `coppice cp` left out the link `./../a`

**It passes over each `.` in a link's text, as the Python client does.**

## How it showed
Found by a tester of the clients. The dot was taken for a descent, after which no link may climb.

## The test
`test_a_link_that_begins_with_a_dot_stays_inside` in `tests/test_folders.py`.

## What it costs
Nothing.
