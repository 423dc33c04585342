package httpapi

import (
	"bytes"
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// params are a request's parameters, which have the names of the command line's flags.
// Once one is wrong the methods return anything, so callers check only with done.
type params struct {
	given    url.Values
	clock    Clock
	known    []string // Those that have been asked for.
	families []string // Those that columns have named.
	err      error
}

func (a *api) parseParams(query string) *params {
	given, err := url.ParseQuery(query)
	p := &params{given: given, clock: a.clock}
	if err != nil {
		p.fail("malformed parameters: %w", err)
	}
	return p
}

func (p *params) fail(format string, args ...any) {
	if p.err == nil {
		p.err = invalid(format, args...)
	}
}

// done refuses a parameter that nobody has asked for: one that is misspelt would otherwise widen the answer.
func (p *params) done() error {
	for _, name := range slices.Sorted(maps.Keys(p.given)) {
		if !slices.Contains(p.known, name) {
			return invalid("there is no parameter %.40q here: there are %s", name, strings.Join(slices.Sorted(slices.Values(p.known)), ", "))
		}
	}
	return p.err
}

func (p *params) list(name string) []string {
	p.known = append(p.known, name)
	return p.given[name]
}

func (p *params) text(name string) string {
	values := p.list(name)
	if len(values) == 0 {
		return ""
	} else if len(values) > 1 {
		p.fail("%s takes only one value", name)
	}
	return values[0]
}

// flag is true if it is given with no value.
func (p *params) flag(name string) bool {
	text := p.text(name)
	set, err := strconv.ParseBool(text)
	if text == "" {
		return p.given.Has(name)
	} else if err != nil {
		p.fail("%s must be true or false, not %.40q", name, text)
	}
	return set
}

func (p *params) number(name string) int {
	text := p.text(name)
	n, err := strconv.ParseUint(text, 10, 31)
	if text != "" && err != nil {
		p.fail("%s must be a whole number from 0 to 2147483647, not %.40q", name, text)
	}
	return int(n)
}

// duration is zero if it is not given.
func (p *params) duration(name string) time.Duration {
	text := p.text(name)
	if text == "" {
		return 0
	}
	d, err := rowtext.ParseDuration(text)
	if err != nil {
		p.fail("%s: %w", name, err)
	}
	return d
}

func (p *params) unescape(name, text string) []byte {
	raw, err := keys.Unescape(text)
	if err != nil {
		p.fail("%s: %w", name, err)
	}
	return raw
}

func (p *params) key(name string) []byte { return p.unescape(name, p.text(name)) }

func (p *params) keys(name string) (list [][]byte) {
	for _, text := range p.list(name) {
		list = append(list, p.unescape(name, text))
	}
	return list
}

// rows reads prefix, start and end.
func (p *params) rows() keys.Range {
	prefix, r := p.key("prefix"), keys.Range{Start: p.key("start"), End: p.key("end")}
	switch {
	case len(prefix) > 0 && len(r.Start)+len(r.End) > 0:
		p.fail("give either prefix, or start and end")
	case len(prefix) > 0:
		return keys.Prefix(prefix)
	case len(r.End) > 0 && bytes.Compare(r.Start, r.End) > 0:
		p.fail("the range starts after its end: give the lower key first")
	}
	return r
}

// times reads from and to.
func (p *params) times() (from, until int64) {
	fromText, toText := p.text("from"), p.text("to")
	var now time.Time
	var err error
	if strings.Contains(fromText+toText, "now") {
		now, err = p.clock.Now()
		p.err = cmp.Or(p.err, err)
	}
	from, until, err = rowtext.ParseTimes(fromText, toText, now)
	if err != nil {
		p.fail("%w (in a URL, write + as %%2B)", err)
	}
	return from, until
}

// column reads FAMILY:QUALIFIER, or FAMILY, of which whole is true.
func (p *params) column(text string) (family string, qualifier []byte, whole bool) {
	family, rest, one := strings.Cut(text, ":")
	if family == "" {
		p.fail("the column %.40q names no family: write FAMILY:QUALIFIER", text)
	}
	p.families = append(p.families, family)
	return family, p.unescape("column", rest), !one
}

// filter reads column, from, to and versions, which apply in that order. It is nil if none is given.
func (p *params) filter() *filter.Tree {
	var steps []filter.Tree
	if columns := p.columns(); len(columns) == 1 {
		steps = columns
	} else if len(columns) > 1 {
		steps = append(steps, filter.Tree{Op: filter.Interleave, Parts: columns})
	}
	if from, until := p.times(); from == until {
		steps = append(steps, filter.Tree{Op: filter.BlockAll})
	} else if from > 0 || until < cell.Forever {
		steps = append(steps, filter.Tree{Op: filter.TimeRange, From: from, Until: until})
	}
	if versions := p.number("versions"); versions > 0 {
		steps = append(steps, filter.Tree{Op: filter.ColumnLimit, Count: versions})
	}
	switch len(steps) {
	case 0:
		return nil
	case 1:
		return &steps[0]
	}
	return &filter.Tree{Op: filter.Chain, Parts: steps}
}

// columns returns filters of which no two let the same cell through.
func (p *params) columns() (filters []filter.Tree) {
	byFamily := map[string][]keys.Range{}
	for _, text := range p.list("column") {
		family, qualifier, whole := p.column(text)
		qualifiers := keys.Single(qualifier)
		if whole {
			qualifiers = keys.Range{}
		}
		byFamily[family] = append(byFamily[family], qualifiers)
	}
	for family, ranges := range byFamily {
		for _, r := range keys.NewSet(ranges...) {
			filters = append(filters, filter.Tree{Op: filter.ColumnRange, Text: []byte(family), Range: r})
		}
	}
	return filters
}
