"""What the regression scripts and the loads share. Each module is one kind of fleet, or one topic, and builds on `rig`."""
