"""A gateway with which E2B's own SDK makes sandboxes in a fleet. See docs/e2b.md.

A template is a stepped cluster, and a sandbox is a live fork of it. Labels mark both, so they
outlast the gateway. E2B has two APIs, and the gateway serves both on one port: a control plane
(`control`), and the calls that a daemon answers in each sandbox (`commands` and `files`).
"""
