package translate

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/protobuf/proto"
)

// maxListingBytes bounds a filter of backups, and so how deeply it can be nested.
const maxListingBytes = 4 << 10

// Listing is which backups a ListBackups wants, and in what order.
type Listing struct {
	wanted test
	order  []func(a, b *adminpb.Backup) int
	// after is the last of the page before, so backups that come and go shift no others.
	after *adminpb.Backup
	size  int
}

type test func(*adminpb.Backup) bool

// ToListing parses the filter, the order and the page token.
func ToListing(req *adminpb.ListBackupsRequest) (l Listing, err error) {
	if l.size = int(req.PageSize); l.size <= 0 || l.size > maxPage {
		l.size = maxPage
	}
	if len(req.Filter)+len(req.OrderBy) > maxListingBytes {
		return l, invalid("the filter and the order have over %d bytes: shorten them", maxListingBytes)
	}
	if req.PageToken != "" {
		l.after = new(adminpb.Backup)
		if token, err := base64.RawURLEncoding.DecodeString(req.PageToken); err != nil || proto.Unmarshal(token, l.after) != nil {
			return l, invalid("bad page token %.64q: pass the one that came with the last page", req.PageToken)
		}
	}
	for key := range strings.SplitSeq(cmp.Or(req.OrderBy, "start_time desc")+",name", ",") {
		name, descending := strings.CutSuffix(strings.Join(strings.Fields(key), " "), " desc")
		if _, known := fieldOf(nil, name); !known {
			return l, invalid("backups cannot be ordered by %.64q", key)
		}
		l.order = append(l.order, func(a, b *adminpb.Backup) int {
			if descending {
				a, b = b, a
			}
			x, _ := fieldOf(a, name)
			y, _ := fieldOf(b, name)
			return strings.Compare(x, y)
		})
	}
	p := filterParser{words: filterWord.FindAllStringSubmatch(strings.ToLower(req.Filter), -1)}
	if l.wanted = p.all(); p.failed || len(p.words) > 0 {
		return l, invalid("bad filter %.200q: write comparisons such as (name:daily) AND (size_bytes > 1000)", req.Filter)
	}
	return l, nil
}

func (l Listing) compare(a, b *adminpb.Backup) (order int) {
	for _, by := range l.order {
		order = cmp.Or(order, by(a, b))
	}
	return order
}

// Page picks from all the backups, whose slice it overwrites.
func (l Listing) Page(backups []*adminpb.Backup) (*adminpb.ListBackupsResponse, error) {
	backups = slices.DeleteFunc(backups, func(b *adminpb.Backup) bool { return !l.wanted(b) || l.after != nil && l.compare(b, l.after) <= 0 })
	if slices.SortFunc(backups, l.compare); len(backups) <= l.size {
		return &adminpb.ListBackupsResponse{Backups: backups}, nil
	}
	token, err := proto.Marshal(backups[l.size-1])
	return &adminpb.ListBackupsResponse{Backups: backups[:l.size], NextPageToken: base64.RawURLEncoding.EncodeToString(token)}, err
}

// fieldOf returns a field as text that sorts as the field does.
func fieldOf(b *adminpb.Backup, name string) (text string, known bool) {
	switch name {
	case "name":
		return b.GetName(), true
	case "source_table":
		return b.GetSourceTable(), true
	case "state":
		return b.GetState().String(), true
	case "size_bytes":
		return sortable(b.GetSizeBytes()), true
	case "start_time":
		return sortable(b.GetStartTime().AsTime().UnixMicro()), true
	case "end_time":
		return sortable(b.GetEndTime().AsTime().UnixMicro()), true
	case "expire_time":
		return sortable(b.GetExpireTime().AsTime().UnixMicro()), true
	}
	return "", false
}

func sortable(n int64) string { return fmt.Sprintf("%020d", uint64(n)+1<<63) }

// filterWord matches a comparison, with its three parts, or else a word or a sign.
var filterWord = regexp.MustCompile(`(\w+)\s*(<=|>=|!=|[<>=:])\s*("[^"]*"|[^\s()"]+)|\w+|\S`)

// filterParser reads Google's filters, in which OR binds more tightly than AND.
type filterParser struct {
	words  [][]string
	failed bool
}

func (p *filterParser) take(word string) bool {
	found := len(p.words) > 0 && p.words[0][0] == word
	if found {
		p.words = p.words[1:]
	}
	return found
}

// all reads up to a closing parenthesis, or the end.
func (p *filterParser) all() test {
	var groups [][]test // Some test of each must pass.
	for len(p.words) > 0 && p.words[0][0] != ")" {
		if len(groups) == 0 || p.take("and") || !p.take("or") {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], p.term())
	}
	return func(b *adminpb.Backup) bool {
		return !slices.ContainsFunc(groups, func(group []test) bool {
			return !slices.ContainsFunc(group, func(t test) bool { return t(b) })
		})
	}
}

func (p *filterParser) term() test {
	switch {
	case p.take("not"):
		t := p.term()
		return func(b *adminpb.Backup) bool { return !t(b) }
	case p.take("("):
		t := p.all()
		p.failed = !p.take(")") || p.failed
		return t
	case len(p.words) == 0:
		p.failed = true
		return nil
	}
	word := p.words[0]
	t, ok := comparison(word[1], word[2], word[3])
	p.words, p.failed = p.words[1:], p.failed || !ok
	return t
}

func comparison(field, sign, written string) (_ test, ok bool) {
	want := strings.Trim(written, `"`)
	within := sign == ":" && want == written
	_, ok = fieldOf(nil, field)
	if field == "size_bytes" {
		n, err := strconv.ParseInt(want, 10, 64)
		want, ok = sortable(n), err == nil
	} else if strings.HasSuffix(field, "_time") {
		t, err := time.Parse(time.RFC3339, strings.ToUpper(want))
		want, ok = sortable(t.UnixMicro()), ok && err == nil
	}
	return func(b *adminpb.Backup) bool {
		have, _ := fieldOf(b, field)
		have = strings.ToLower(have)
		switch order := strings.Compare(have, want); {
		case order == 0 || path.Base(have) == want || within && strings.Contains(have, want):
			return slices.Contains([]string{":", "=", "<=", ">="}, sign)
		case order < 0:
			return sign[0] == '<' || sign == "!="
		}
		return sign[0] == '>' || sign == "!="
	}, ok
}
