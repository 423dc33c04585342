package translate

import (
	"strings"
	"testing"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"

	"github.com/terntables/tern/internal/base/errs"
)

func TestListingsOfBackups(t *testing.T) {
	pages := func(filter, order string) (string, error) {
		req := &adminpb.ListBackupsRequest{Filter: filter, OrderBy: order, PageSize: 2}
		for got := ""; ; got += " " {
			l, err := ToListing(req)
			if err != nil {
				return "", err
			}
			var backups []*adminpb.Backup
			for i, name := range []string{"a", "B", "c", "ad"} {
				backups = append(backups, &adminpb.Backup{
					Name: "x/" + name, SourceTable: []string{"even", "odd"}[i%2], SizeBytes: int64(5 * i),
					StartTime: fromMicros(int64(i+1) * 1e6), State: adminpb.Backup_READY,
				})
			}
			page, err := l.Page(backups)
			if err != nil {
				return "", err
			}
			for _, b := range page.Backups {
				got += strings.TrimPrefix(b.Name, "x")
			}
			if req.PageToken = page.NextPageToken; req.PageToken == "" {
				return got, nil
			}
		}
	}
	for _, c := range []struct{ filter, order, want string }{
		{"", "", "/ad/c /B/a"},
		{"state:READY", " source_table,  size_bytes  desc", "/c/a /ad/B"},
		{"name:a", "name", "/a/ad"},
		{`name:"a"`, "", "/a"},
		{"name = b", "", "/B"},
		{"(source_table:odd) AND (size_bytes > 9)", "", "/ad"},
		{`NOT name:d start_time >= "1970-01-01T00:00:02Z"`, "", "/c/B"},
		{"source_table != odd AND size_bytes<5 OR name:B", "", "/a"},
	} {
		if got, err := pages(c.filter, c.order); got != c.want || err != nil {
			t.Errorf("%q by %q: got %q, %v; want %q", c.filter, c.order, got, err, c.want)
		}
	}
	for _, filter := range []string{"name", "colour:red", "(name:a", "name:a)", "name:a AND", "OR name:a", "size_bytes>big", "end_time<today", `name:"a`} {
		if _, err := pages(filter, ""); !errs.Is(err, errs.Invalid) {
			t.Errorf("%s: %v", filter, err)
		}
	}
	if _, err := pages("", "colour"); !errs.Is(err, errs.Invalid) {
		t.Errorf("bad order: %v", err)
	}
}
