version: v2
breaking:
  # Beyond the wire format and the JSON names, this forbids deleting a field, even one that is then reserved: a controller
  # stops at a field in its log that it does not know. A message may still move to another file.
  use: [PACKAGE]
