# A build copied its own output

`coppice build`, with its output inside a project that does `COPY . /app`, put that half-written folder into the image.
It has a random name, and every archive so far, so each build gave another and larger cluster.

- **Found by** a model that tested users' own projects.
- **Cause and fix.** Only `pack` and `from` left the output out. It is now added to the build's ignored files too, at no cost.
- **Test.** `tests/test_images.py: an_output_inside_the_context`.
