package report

import (
	"fmt"
	"strings"
)

// Page is a report as people read it. The zero value is empty.
type Page struct{ strings.Builder }

// Title adds a line that stands apart.
func (p *Page) Title(format string, args ...any) {
	fmt.Fprintf(&p.Builder, "\n"+format+"\n\n", args...)
}

// Line adds a line, with the label in a column of its own.
func (p *Page) Line(label, format string, args ...any) {
	fmt.Fprintf(&p.Builder, "  %-26s %s\n", label, fmt.Sprintf(format, args...))
}

// Gap adds an empty line.
func (p *Page) Gap() { p.WriteByte('\n') }

// YesNo puts an answer into words. Nil is one that is not known.
func YesNo(b *bool) string {
	switch {
	case b == nil:
		return "-"
	case *b:
		return "yes"
	}
	return "no"
}

// Sparkline draws each value as one character, on a scale that is cut off at low and high.
func Sparkline(values []float64, low, high float64) string {
	bars, line := []rune("▁▂▃▄▅▆▇█"), make([]rune, len(values))
	for i, v := range values {
		var height float64
		if v > low {
			height = min((v-low)/(high-low), 1)
		}
		line[i] = bars[int(height*float64(len(bars)-1)+0.5)]
	}
	return string(line)
}
