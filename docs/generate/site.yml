# Zensical's settings, in MkDocs' format. build.py adds the navigation.
site_name: Freewheel
use_directory_urls: false  # So that the site can be read straight from the disk.

theme:
  font: false  # It fetches nothing from elsewhere.
  features: [navigation.sections, navigation.footer, content.code.copy]

validation:
  invalid_links: true
  invalid_link_anchors: true

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - tables
  - toc:
      permalink: true
      toc_depth: 3
      # The same anchors as where the pages are read as Markdown.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            show_root_heading: true
            show_source: false
            merge_init_into_class: true
            # No private names, constants or type variables.
            filters: ["!^_", "!^[A-Z_]+$"]
            # A docstring may describe several arguments at once, as in "x, y: ...".
            docstring_options: { warnings: false }
