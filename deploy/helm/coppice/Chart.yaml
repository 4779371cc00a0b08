apiVersion: v2
name: coppice
description: A Coppice fleet, with its hosts and its members of etcd
type: application
version: 0.1.0
