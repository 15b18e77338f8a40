# How the web UI refreshes

## Problem

The first UI built new elements every 2 s and replaced each section that differed. Nearly every section holds an age, so an
operator lost the focus, the selection and any click in progress at each refresh. The browser tests did not notice, because they
clicked by script for that very reason.

## Options

| Option | Assessment |
|---|---|
| Compare and patch the elements by hand | A rendering library, written badly. Not built |
| Stop refreshing while text is selected | A forgotten selection would leave old data on a wall screen. Not built |
| Preact with htm | Two WebJars, and Maven Central had no htm 3.1.1. Its hooks need an import map, which the content security policy forbids inline. Not built |
| lit-html | One WebJar of 7 KB with relative imports, and no build step. Chosen |

lit-html changes only the text nodes whose values differ. Three cases remain, which `screen.js` handles: a selection inside a
value that changes, the focus in a row that moves, and a target that moves during a click. Lists are ordered by status and name,
since an order by lag changes at every refresh.

When the monitor is lost, the first UI replaced most pages by one line. That would now destroy a note that is being typed, so the
page stays, every status in it turns to `UNKNOWN`, and a banner says that the rest is the last known.

The tests now use real clicks and keys. `Browser.assertReadable` measures every short word and number on every page at three
widths, and fails if one is broken across lines or is under 11 px high.
