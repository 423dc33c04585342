package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"unicode"
)

// newSequence lets a file with tabs or bars be surveyed, once, if a number such as 12.600 is in doubt.
// Semicolons are the mark of a country with a decimal comma, so there only a column's earlier lines count.
func (im *Import) newSequence(ctx context.Context, d dialect, blank entries) (s sequence) {
	s.defaults = d.defaults
	if im.reread != nil && (d.separator == '\t' || d.separator == '|') {
		s.marks.whole = sync.OnceValues(func() (*decimalMarks, error) { return im.survey(ctx, blank) })
	}
	return s
}

// survey reads the file again for its decimal marks. It returns nil if any line has a decimal comma.
func (im *Import) survey(ctx context.Context, blank entries) (*decimalMarks, error) {
	in := im.reread()
	defer func() { _ = in.Close() }()
	text := newCutter(ctx, ctx, in, CSV)
	parse, err := im.parser(text, blank, func(string) {})
	if err != nil {
		return nil, err
	}
	var order sequence
	for {
		lines, records, err := text.cut(chunkBytes)
		if errors.Is(err, io.EOF) {
			return &order.marks, nil
		} else if err != nil || text.dialect.hasDecimalComma(lines) {
			return nil, err
		}
		e := blank
		e.addAll(parse, lines, records)
		order.judge(&e)
		e.recycle()
	}
}

// hasDecimalComma looks at lines before they are parsed, so that bad ones count too. The number may have a unit, as in 40,5 l.
func (d dialect) hasDecimalComma(lines []byte) bool {
	if bytes.IndexByte(lines, ',') < 0 {
		return false
	}
	for field := range bytes.FieldsFuncSeq(lines, func(r rune) bool { return r == rune(d.separator) || r == '\n' || r == '\r' }) {
		if field = bytes.Trim(field, ` "`); bytes.IndexByte(field, ',') < 0 {
			continue
		}
		if decimalComma.Match(field) || amount.Match(field) && decimalComma.Match(bytes.TrimFunc(field, func(r rune) bool { return !unicode.IsDigit(r) })) {
			return true
		}
	}
	return false
}
