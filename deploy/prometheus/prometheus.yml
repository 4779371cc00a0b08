# Scrapes every host of a fleet. Give Prometheus a copy of tls/client, and name one host's --web
# address below, or several: each lists them all.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: coppice
    scheme: https
    tls_config: &tls
      ca_file: /etc/coppice/tls/client/ca.pem
      cert_file: /etc/coppice/tls/client/cert.pem
      key_file: /etc/coppice/tls/client/key.pem
      server_name: coppice
    http_sd_configs:
      - url: https://a:7401/targets
        tls_config: *tls
