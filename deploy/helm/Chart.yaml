apiVersion: v2
name: tern
description: Tern Tables, a distributed sorted table store with Bigtable's API
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.27.0-0"
