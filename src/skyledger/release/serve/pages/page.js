for (const button of document.querySelectorAll(".code button")) {
  button.addEventListener("click", () => {
    // navigator.clipboard exists only on HTTPS and loopback origins.
    getSelection().selectAllChildren(button.nextElementSibling);
    if (document.execCommand("copy")) button.textContent = "Copied";
  });
}

for (const input of document.querySelectorAll("input[type=search]")) {
  input.addEventListener("input", () => {
    for (const row of input.parentElement.querySelectorAll("tbody tr")) {
      row.hidden = !row.textContent.toLowerCase().includes(input.value.toLowerCase());
    }
  });
}
