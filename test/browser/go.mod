module github.com/terntables/tern/test/browser

go 1.26.8

require github.com/chromedp/chromedp v0.25.0

require (
	github.com/chromedp/cdproto v0.162.7 // indirect
	github.com/go-json-experiment/json v1.27.2 // indirect
	github.com/terntables/tern v0.0.0
)

replace github.com/terntables/tern => ../..
