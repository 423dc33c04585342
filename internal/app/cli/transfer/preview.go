package transfer

import (
	"context"
	"errors"
	"io"

	"github.com/terntables/tern"
)

// Preview shows the rows of the first so many records as they would be stored, and gives those that are bad to OnBad.
// It writes nothing, not even a progress file.
func (im *Import) Preview(ctx context.Context, in io.Reader, records int64, show func(tern.Row)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	text := newCutter(ctx, ctx, in, im.layout())
	if err := im.clock.follow(ctx, im.Client, false); err != nil {
		return err
	}
	parse, blank, err := im.prepare(ctx, text, im.firstTimestamp())
	if err != nil {
		return err
	}
	order := im.newSequence(ctx, text.dialect, blank)
	for shown := int64(0); shown+im.BadLines.Load() < records; {
		lines, found, err := text.cut(0)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		c := &chunk{entries: blank}
		c.preview = new([]tern.Cell)
		c.addAll(parse, lines, found)
		if c.tooOld != nil {
			return c.tooOld
		}
		if order.judge(&c.entries); order.marks.unread != nil {
			return order.marks.unread
		}
		if tooMany := im.report(c, true); tooMany && shown == 0 {
			return errAllBad
		} else if tooMany {
			return errBadRun
		}
		for l := range c.good { // There is one at most.
			shown++
			im.Expired.Add(int64(l.expired))
			show(tern.Row{Key: l.key, Cells: *c.preview})
		}
	}
	return nil
}
