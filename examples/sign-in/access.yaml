providers:
  - name: company
    issuer: http://127.0.0.1:9400
    client_id: fleetwave

grants:
  - {groups: [operations], role: admin}
  - {groups: [search-team], role: deploy, services: [search]}
  - {groups: [shop-team], role: deploy, services: [shop]}
