# Written by bcr init. Keep ca.crt and the release's deploy/alerts.yml beside this file.
global: {scrape_interval: 10s, scrape_timeout: 5s, evaluation_interval: 5s}
rule_files: [alerts.yml]
scrape_configs:
{{- range $role := .Roles}}
  - job_name: bcr-{{$role}}
    scheme: https
    tls_config: {ca_file: ca.crt}
    static_configs:
{{- range $.Chains}}
      - targets:
{{- range .ListTargets $role}}
          - "{{.}}"
{{- end}}
{{- with .Label}}
        labels: {chain: "{{.}}"}
{{- end}}
{{- end}}
{{- end}}
