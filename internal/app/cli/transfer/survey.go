package transfer

import (
	"context"
	"errors"
	"io"
	"sync"
)

// newSequence lets a file with tabs or bars be surveyed, once, if a number such as 12.600 is in doubt.
// Semicolons are the mark of a country with a decimal comma, so there only a column's earlier lines count.
func (im *Import) newSequence(ctx context.Context, d dialect, blank entries) (s sequence) {
	if im.reread != nil && (d.separator == '\t' || d.separator == '|') {
		s.marks.whole = sync.OnceValue(func() *decimalMarks { return im.survey(ctx, blank) })
	}
	return s
}

// survey reads the file again for its decimal marks, up to its end or its first decimal comma. It returns nil if it cannot.
func (im *Import) survey(ctx context.Context, blank entries) *decimalMarks {
	in := im.reread()
	defer func() { _ = in.Close() }()
	text := newCutter(ctx, ctx, in, CSV)
	blank.surveys = true
	parse, err := im.parser(text, blank, func(string) {})
	if err != nil {
		return nil
	}
	var order sequence
	for order.marks.anywhere&sureComma == 0 {
		lines, records, err := text.cut(chunkBytes)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil
		}
		e := blank
		e.addAll(parse, lines, records)
		order.judge(&e)
		e.recycle()
	}
	return &order.marks
}
