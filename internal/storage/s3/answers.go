package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// maxDocumentBytes is more than a page of the longest names takes.
const maxDocumentBytes = 16 << 20

var errDisorder = errors.New("the store does not list objects in the order of their names: use one that does")

// checkedAnswers lets through only what a store would answer to the request. The library takes any XML for an empty
// listing, any 200 for a success and any 404 for a missing object, and a proxy in front of the store sends all three.
type checkedAnswers struct {
	http.RoundTripper
	bucket string
}

func (c checkedAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := c.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err = c.check(request, answer); err == nil {
		return answer, nil
	}
	_ = answer.Body.Close()
	if errors.Is(err, errDisorder) {
		return nil, err
	}
	return nil, fmt.Errorf("the answer %q is not the store's to this request, since %w: check the store, and what is in front of it", answer.Status, err)
}

func (c checkedAnswers) check(request *http.Request, answer *http.Response) error {
	query := request.URL.Query()
	switch {
	case answer.StatusCode == http.StatusNotFound:
		return decode(answer, new(struct{}), "Error")
	case answer.StatusCode/100 != 2:
		return nil // It is a failure, whoever has sent it.
	case query.Has("list-type"):
		return c.checkListing(query, answer)
	case request.Header.Get("Range") != "":
		return checkRange(request.Header.Get("Range"), answer)
	case request.Method == http.MethodPut || request.Method == http.MethodDelete:
		body, err := buffer(answer)
		if err == nil && len(bytes.TrimSpace(body)) > 0 {
			err = errors.New("it has a body")
		}
		return err
	case request.Method == http.MethodPost && query.Has("uploads"):
		return decode(answer, new(struct{}), "InitiateMultipartUploadResult")
	}
	for parameter, roots := range documents {
		if query.Has(parameter) {
			return decode(answer, new(struct{}), roots...)
		}
	}
	return nil // The end of an upload in parts, which is read back.
}

// documents has the root elements that may answer each of the other requests, by the parameter that marks it.
var documents = map[string][]string{
	"delete":     {"DeleteResult"},
	"lifecycle":  {"LifecycleConfiguration"},
	"location":   {"LocationConstraint", "CreateBucketConfiguration"}, // The second is SeaweedFS's.
	"uploads":    {"ListMultipartUploadsResult"},
	"versioning": {"VersioningConfiguration"},
}

// buffer returns an answer's body, and leaves it to be read again.
func buffer(answer *http.Response) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxDocumentBytes))
	_ = answer.Body.Close()
	answer.Body = io.NopCloser(bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("it broke off (%w)", err)
	}
	return body, nil
}

// decode takes an answer that must be a whole XML document with one of some roots.
func decode(answer *http.Response, into any, roots ...string) error {
	body, err := buffer(answer)
	if err != nil {
		return err
	}
	for d := xml.NewDecoder(bytes.NewReader(body)); ; {
		token, err := d.Token()
		start, isElement := token.(xml.StartElement)
		if isElement && slices.Contains(roots, start.Name.Local) && d.DecodeElement(into, &start) == nil {
			return nil
		} else if isElement || err != nil {
			return fmt.Errorf("it is no XML document of the kind %s", roots[0])
		}
	}
}

func (c checkedAnswers) checkListing(query url.Values, answer *http.Response) error {
	var listing struct {
		Name, Prefix, EncodingType string
		IsTruncated                *bool
		KeyCount                   int
		Contents                   []struct{ Key string }
		CommonPrefixes             []struct{}
	}
	if err := decode(answer, &listing, "ListBucketResult"); err != nil {
		return err
	}
	unescape := func(name string) string {
		if plain, err := url.QueryUnescape(name); err == nil && listing.EncodingType == "url" {
			return plain
		}
		return name
	}
	prefix, last := query.Get("prefix"), query.Get("start-after")
	switch {
	case listing.Name != c.bucket && !strings.HasSuffix(c.bucket, "-s3alias"): // An access point answers with its bucket's name.
		return errors.New("it lists another bucket")
	case listing.Prefix != prefix && unescape(listing.Prefix) != prefix:
		return errors.New("it lists another folder")
	case listing.IsTruncated == nil || listing.KeyCount > len(listing.Contents) || len(listing.CommonPrefixes) > 0:
		return errors.New("it is not a whole listing")
	}
	for _, o := range listing.Contents {
		key := unescape(o.Key)
		if !strings.HasPrefix(key, prefix) {
			return errors.New("it lists objects of another folder")
		} else if key <= last {
			return errDisorder
		}
		last = key
	}
	return nil
}

// checkRange sees that an answer has the bytes that were asked for, or all of them that the object has.
func checkRange(asked string, answer *http.Response) error {
	var from, to, first, last, size int64
	_, _ = fmt.Sscanf(asked, "bytes=%d-%d", &from, &to) // It is this package's own.
	_, err := fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	if answer.StatusCode == http.StatusOK && answer.Header.Get("ETag") != "" && err != nil { // A range may cover the whole object.
		first, last, size, err = 0, answer.ContentLength-1, answer.ContentLength, nil
	}
	if from < 0 { // The last so many were asked for.
		from, to = max(size+from, 0), size-1
	}
	switch {
	case strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html"):
		return errors.New("it is a web page")
	case err != nil || first != from || last != min(to, size-1) || answer.ContentLength != last-first+1:
		return errors.New("it does not have the range that was asked for")
	}
	return nil
}
