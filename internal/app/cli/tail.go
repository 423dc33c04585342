package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

func (a *app) tailCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tail TABLE",
		Short: "Print a table's changes as they are made",
		Long: `Print the changes in a table's change stream, and wait for more. Those of one row are in order.
With --json, each change is a line of its own.

The bookmark file records what has been printed, and the next run goes on from there. If there is no
such file, the command begins at the oldest change that is kept. After a kill, the last changes may come again.`,
		Example: `  tern tail readings --bookmark readings.bookmark --json
  tern tail readings --bookmark readings.bookmark --until-now --json >>changes.jsonl`,
	}
	path := cmd.Flags().String("bookmark", "", "go on from the place in this `FILE`, and keep it up to date")
	untilNow := cmd.Flags().Bool("until-now", false, "exit once all that was acknowledged before this command has been printed")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		if cmd.Flags().Changed("bookmark") && *path == "" {
			return nil, errors.New("--bookmark is empty: name a file")
		}
		from, err := readBookmark(*path)
		var options []tern.ChangesOption
		if *untilNow {
			options = append(options, tern.UntilNow())
		}
		return func(ctx context.Context, c *tern.Client, out *output) error {
			follow := func(ctx context.Context) iter.Seq2[tern.ChangePage, error] {
				return c.Table(args[0]).Changes(ctx, from, options...)
			}
			if err := mendLastLine(cmd.OutOrStdout()); err != nil {
				return err
			}
			err := tail(ctx, follow, out.json, cmd.OutOrStdout(), *path)
			if errors.Is(err, errTailEnded) && !*untilNow && cmd.Context().Err() != nil { // That is the usual way to stop it.
				return nil
			}
			return err
		}, err
	})
}

// maxBookmarkBytes keeps a large file that was named by mistake from being read.
const maxBookmarkBytes = 4 << 10

func readBookmark(path string) (b tern.Bookmark, _ error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return b, err
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(f, maxBookmarkBytes))
	if err != nil {
		return b, err
	}
	if err = b.UnmarshalText(text); len(text) == 0 { // It may have been cut short, and changes may have expired since.
		err = errors.New("it is empty")
	}
	if err != nil {
		return b, fmt.Errorf("%s: %w. To begin at the oldest change that is kept, name a file that does not exist", path, err)
	}
	return b, nil
}

var errTailEnded = errors.New("not all changes have been printed")

// printedPage is the lines of a page.
type printedPage struct {
	text     *[]byte
	bookmark tern.Bookmark
}

var pageTexts = sync.Pool{New: func() any { return new([]byte) }}

// tail formats several pages at once, since one core could not keep up with a fleet.
func tail(ctx context.Context, follow func(context.Context) iter.Seq2[tern.ChangePage, error], json bool, w io.Writer, path string) (failure error) {
	read := func(ctx context.Context, emit func(tern.ChangePage) bool) error {
		for page, err := range follow(ctx) {
			if err != nil && ctx.Err() == nil {
				return err
			}
			if err != nil || !emit(page) {
				return fmt.Errorf("%w: %w", errTailEnded, ctx.Err())
			}
		}
		return nil
	}
	format := func(page tern.ChangePage) (printedPage, error) {
		text := pageTexts.Get().(*[]byte)
		*text = (*text)[:0]
		for change := range page.All() {
			if json {
				*text = appendChangeJSON(*text, &change)
			} else {
				*text = appendChange(*text, &change)
			}
		}
		return printedPage{text, page.Bookmark}, nil
	}
	marker := &marker{path: path, output: w}
	defer func() {
		if err := marker.close(); err != nil {
			failure = err
		}
	}()
	for page, err := range parallel.Pipeline(ctx, read, format) {
		if err == nil && len(*page.text) > 0 {
			_, err = w.Write(*page.text)
		}
		if err == nil {
			pageTexts.Put(page.text)
			err = marker.mark(page.bookmark)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// marker keeps a bookmark file up to date, and does not hold the printing up for the disk.
type marker struct {
	path   string // Empty if there is to be no file.
	output io.Writer

	saved  tern.Bookmark
	latest chan tern.Bookmark // Holds one that is yet to be saved. It is nil before the first.
	hurry  context.CancelFunc
	ended  chan struct{} // Closed once err is set.
	err    error
}

// mark says that all before a bookmark has been written. It saves the first at once, so that a bad path shows before anything is printed.
func (m *marker) mark(b tern.Bookmark) error {
	if m.path == "" {
		return nil
	}
	if m.latest == nil {
		if err := m.save(b); err != nil {
			return err
		}
		m.start()
	}
	select {
	case <-m.latest:
	case <-m.ended:
		return m.err
	default:
	}
	m.latest <- b
	return nil
}

func (m *marker) start() {
	const rest = 200 * time.Millisecond
	ctx, hurry := context.WithCancel(context.Background())
	m.latest, m.ended, m.hurry = make(chan tern.Bookmark, 1), make(chan struct{}), hurry
	go func() {
		defer close(m.ended)
		for b := range m.latest {
			if m.err = m.save(b); m.err != nil {
				return
			}
			_ = backoff.Sleep(ctx, rest)
		}
	}()
}

// save syncs the output first if that is a file, or a power cut could leave the bookmark ahead of it.
func (m *marker) save(b tern.Bookmark) error {
	if b == m.saved {
		return nil
	}
	if f := regularFile(m.output); f != nil {
		if err := f.Sync(); err != nil {
			return err
		}
	}
	text, _ := b.MarshalText() // It cannot fail.
	if err := atomicfile.WriteShared(m.path, append(text, '\n'), 0o644); err != nil {
		return fmt.Errorf("saving the bookmark: %w", err)
	}
	m.saved = b
	return nil
}

func (m *marker) close() error {
	if m.latest == nil {
		return nil
	}
	close(m.latest)
	m.hurry()
	<-m.ended
	return m.err
}
