# Fixes for hosts, third test

"Before" is the build without these fixes. A regression does not show there.

